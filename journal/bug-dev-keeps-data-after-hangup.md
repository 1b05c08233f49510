# The local fleet left its directory when its terminal closed

An independent model tester found it. After SIGHUP, `realmlog dev` ended without deleting its temporary directory.

## Cause

Only SIGINT and SIGTERM canceled a command.

## Fix

SIGHUP cancels every command too, unless it is ignored, as under `nohup`. A second one does not end the process, because a closing terminal
can send several.

## Test

`TestDevShutsDownWhenItsTerminalCloses` in `test/dev`.

## Cost

None.
