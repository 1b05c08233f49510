# A backup replaced a file without --overwrite

An independent model tester found it. Two overlapping backups to one name both exited with 0, and one was gone.

## Cause

The name was checked before the download, and renamed over after it.

## Fix

The command creates the name exclusively just before the rename. A hard link and `RENAME_NOREPLACE` are not available on every file system.

## Test

`TestBackupReplacesAFileThatAppearsMeanwhileOnlyWithOverwrite` in `internal/cli`.

## Cost

A crash between the two calls leaves an empty file.
