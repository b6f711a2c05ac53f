# backup_to_a_url_stays_local

**Found by:** a model trying the commands as a user would

**Showed:** `backup s3://bucket/x` reported success, and wrote a local folder `s3:`.

**Cause:** A URL is a valid relative path.

**Fix:** Every option that means a file or a folder refuses a value that begins with a scheme and `://` (`tools/cli/paths.cc`). Such a folder can still be named as `./s3://bucket/x`.

**Test:** `tests/test_paths.py`
