# Sealing, the bag and the dashboard's index

## Sealing in one pass

A ZIP entry with the STORED method needs its size and CRC before its bytes, and a capture is a stream
that may be readable only once. The options were a first pass (impossible on a stream), a temporary
file (plaintext on disk), ZIP records written by hand, or deflate at level 0. Level 0 was chosen: the
JDK writes it and `unzip` reads it. The cost is that the size is known exactly only afterwards, so
tokens are selected after sealing.

20 MB with `fsync`, alternating with `age`, `sha256sum` and `sync` as processes, ten rounds, on a
32-core virtual machine with a load average of 4:

| | First round | Other nine, range | Median of those |
|---|---|---|---|
| Ember | 308 ms | 139 to 197 ms | 172 ms |
| The three tools | 122 ms | 105 to 142 ms | 124 ms |

That is 1.4 times the tools, with a second SHA-256 for the Merkle tree. Jagged asks the platform for
`X25519` and `ChaCha20-Poly1305` by name. With BouncyCastle's provider installed first, as an older
Android would need, sealing works on the JVM and took 284 to 460 ms at a load average of 33. It has not
run on Android.

## Junk or damage

A report that fails to decrypt is either hostile or damaged on disk, and calling damage "junk" would
hide lost evidence. The ciphertext is hashed on its way into the decoder, and a decoding failure is
junk only if the Merkle root then matches. Storage failures pass through the decoders unchecked for
the same reason. A wrong decryption key would still make everything junk, so the key first decrypts a
probe that was encrypted to the profile's recipient.

## The bag

- Names like `photo-3f07a1.jpg` in one directory were the first idea. A hostile author chooses report
  IDs by trial, so a short prefix can be made to collide. Each original has its own directory, named
  by the full ID, and keeps its name.
- Under a C locale, JDK 17 cannot turn an Arabic string into a path. Paths are built from
  percent-encoded URIs, whose bytes reach the file system unchanged.
- A forger can rewrite BagIt's checksums, and a removed report would look like a filtered one.
  `omitted.csv` makes the exporter declare each absence, so a removal is at least visible.
- The BagIt library of the starting design is not used. An incremental export has each new hash
  already from decryption, and the tag files are a few lines of text. bagit-python checks the result.

Exporting 29 reports of 402 MB took 2.3 s including the JVM's start, against 5.6 s for a sequential
loop of `age`, `unzip`, `sha256sum` and `sync` (one run each, load average 24). That run used 39 s of
CPU on 16 threads, against the tools' 4 s. At a load average of 36 it took 4.3 s and 7 s of CPU when
pinned to 2 cores, and 3.1 to 3.5 s and 12 to 15 s of CPU on 4 to 16 threads. The JIT's warm-up is the
likely cause, but no profile was taken.

## The index

A page must come in 200 ms from a million reports. Sorting the matches of a common word by time would
read half a million rows, so each time is made a unique integer key and used as the row ID of a
full-text table, which SQLite walks in order and abandons after one page. The trigram tokenizer was
chosen over words because Arabic attaches articles and prepositions to a word.

The case that misses is two common words that never occur together, where both lists are walked to
the end. Querying the same file directly, five runs each:

| | By receipt time | By capture time |
|---|---|---|
| As built | 115 to 137 ms | 209 to 292 ms |
| With `mmap_size` | 84 to 170 ms | 192 to 205 ms |

Memory mapping gained no more than the noise and was left out. A word tokenizer would walk two lists
instead of six, but loses matches inside words; it was not measured.

### A scan instead of the trigram index

Queries that the index had not been tuned for were far worse than that one, since each common trigram
adds a list to walk. The text of a million reports is only 140 MB, so it is now stored in blocks of
128 KiB and scanned with `String.indexOf`. Each block records its range of both keys, and a search
stops when no block can hold a later match. A term that is missing from a report skips to its next
occurrence and is tried first from then on, so more terms add little.

Median of seven pages over HTTP, on the same million reports at a load average of 18 to 26, in ms.
Both versions returned the same reports.

| Query | Trigrams | Scan, 4 cores | Scan, 2 cores |
|---|---|---|---|
| A common word | 16 | 32 | 24 |
| A rare word | 9 | 55 | 151 |
| Two disjoint common words, by capture time | 282 | 63 | 79 |
| The same in Arabic | 402 | 57 | 91 |
| Five Arabic words, two of them disjoint | 838 | 64 | 96 |
| Nine common words that never all occur | 1,086 | 65 | 98 |
| Eleven terms, two of them disjoint | 1,710 | 50 | 84 |

The price is the rare word, and a time that grows with the text: ten times as much would miss the
target on 4 cores. The scan also finds words of under three characters. Keeping the trigrams for rare
words would need a query planner and both structures, and was not built. The index of the first
release is converted without decrypting a report, in 18 s.

A lookup by hash, joined to the text's keys with `OR` in one statement, took 305 ms. As a separate
statement it takes no measurable time.

## Uwazi

Reading Uwazi's guide had not been enough. Its import jobs run from npm packages and conda-forge's
MongoDB, inside its Jest environment with the Elasticsearch calls mocked. Ordinary reports imported
whole. But Uwazi looks for empty rows line by line, without parsing quotes, and counts each as a
failure. One note with 120 line breaks stopped the import after 84 of 134 reports. The export now
removes blank lines; `index.csv` keeps them, because a bag's verification rebuilds that file.

I also suspected its CSV parser, which splits at commas before it looks at quotes. It read back all
55,987 cells of up to six characters from quote, comma, semicolon, newline, space and a letter.
