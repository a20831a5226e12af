package ember.archive.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import ember.core.report.ReportMetadata;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Converts metadata and queries to the form in which they are compared: normalized UTF-8, with one
 * {@code char} for each byte, so that a stored block is searched without decoding it.
 */
final class SearchText {
  // Normalization removes control characters, so no other text contains these markers.
  private static final String ORIGINAL_MARKER = "\u0001";
  private static final String PREVIEW_MARKER = "\u0002";

  private static final Pattern SEPARATORS = Pattern.compile("[\\p{Z}\\p{Cc}]+");
  private static final Pattern IGNORED_CHARACTER = Pattern.compile("[\\p{Mn}\\p{Cf}\\u0640]");
  private static final Pattern QUOTATION_MARK = Pattern.compile("[“”„«»]");
  private static final Pattern PHRASE_OR_WORD = Pattern.compile("\"[^\"]*\"|[^\" ]+");

  private SearchText() {}

  static String encodeMetadata(ReportMetadata metadata) {
    String marker = metadata.previewOf() == null ? ORIGINAL_MARKER : PREVIEW_MARKER;
    return Stream.of(
            metadata.note(), metadata.fileName(), metadata.location(), metadata.pseudonym())
        .map(field -> encodeUtf8(normalizeText(field)))
        .collect(Collectors.joining("\n", marker, ""));
  }

  /** Returns the non-empty strings that must all occur in the text of a matching report. */
  static List<String> parseTerms(String query, ReportSelection selection) {
    List<String> terms = new ArrayList<>();
    PHRASE_OR_WORD
        .matcher(QUOTATION_MARK.matcher(normalizeText(query)).replaceAll("\""))
        .results()
        .map(MatchResult::group)
        .map(term -> encodeUtf8(term.replace("\"", "").strip()))
        .filter(term -> !term.isEmpty())
        .distinct()
        .forEach(terms::add);
    if (selection != ReportSelection.ALL) {
      terms.add(selection == ReportSelection.ORIGINALS ? ORIGINAL_MARKER : PREVIEW_MARKER);
    }
    return terms;
  }

  /** Folds letter case, and drops accents, Arabic vowel marks and invisible characters. */
  private static String normalizeText(String text) {
    String decomposed = Normalizer.normalize(text, Normalizer.Form.NFKD);
    String visible = IGNORED_CHARACTER.matcher(decomposed).replaceAll("");
    StringBuilder folded = new StringBuilder();
    SEPARATORS
        .matcher(visible.toLowerCase(Locale.ROOT))
        .replaceAll(" ")
        .codePoints()
        .forEach(codePoint -> folded.appendCodePoint(foldVariant(codePoint)));
    return folded.toString();
  }

  /** Maps the digits of any script to ASCII, and letters that writers interchange to one form. */
  private static int foldVariant(int codePoint) {
    return switch (codePoint) {
      case 'ى', 'ی' -> 'ي';
      case 'ک' -> 'ك';
      case 'ة' -> 'ه';
      case 'ς' -> 'σ';
      default -> Character.isDigit(codePoint) ? '0' + Character.digit(codePoint, 10) : codePoint;
    };
  }

  private static String encodeUtf8(String text) {
    return new String(text.getBytes(UTF_8), ISO_8859_1);
  }
}
