# A schema change deleted waiting holdouts

**Found by** an independent, model-run test of the clients.

**How it showed.** Three holdouts whose files had left `accepted/` vanished at a schema change, with no event.

**Cause.** The curator removed each holdout in order to read its file again, and ignored that the file was absent. The database has only quantized rows.

**Fix.** The state directory keeps a copy of each waiting file in `sources/`. A start copies those that release 0.3 accepted. If such a file is gone, the holdout stays, and each round reports an error that names it.

**Test.** `reads_a_holdout_again_after_its_file_has_been_deleted` fails without the copy.

**Cost.** Disk space for up to eight files, with all of their columns, readable only by the owner.
