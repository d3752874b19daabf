# Parquet, and two CSV files that were refused

## Parquet

Banks keep their rows in Parquet. We use the `parquet` crate's column readers without Arrow, which adds 14 packages to the lock
file. The codecs are snappy (the default of pandas, Spark and DuckDB), zstd, and gzip, which we had already. The fixtures were
written by those three programs.

- pandas stores a filtered frame's index as `__index_level_0__`. It would have become a feature without any message.
- Spark writes a directory. We read its parts in name order. A subdirectory is refused: a partition's column is not in the files,
  and beside a Delta Lake log some files hold deleted rows.
- We assumed that the crate returns errors for damaged files. Flipping one bit of each byte made it panic, so the reader catches
  that. The panic's own line is still printed before our error.

Decoding is on one thread. At 1,000,000 rows of 30 features, `benchmark create` takes 4.0 to 5.0 s, against 5.6 to 7.1 s from
gzipped CSV (2 threads, busy host), so we stopped there. The card data gives the same digest from both formats.

## CSV (C2)

A stray quote joins rows silently, so 0.1 refused every multi-line cell with about a row's worth of delimiters. An address is
such a cell. Now the record is split as if its multi-line cells were not quoted, and is refused only if **two** of its lines
resemble data rows. One is not enough: with the note in the first or last column, one line of a valid record is a whole row.
A million such records take 0.8 to 1.2 s.

The header was searched in the first 256 KiB, although a line may have 1 MiB. The sample now derives from the line limit. A file
of 45,000 columns takes 0.3 s.

Of 45 re-saved variants of a sample file, 31 gave the same benchmark under `--schema-from`. The other 14 have invalid content, and
were refused with the cause.
