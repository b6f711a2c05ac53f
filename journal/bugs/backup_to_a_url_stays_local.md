# backup_to_a_url_stays_local

**Found by:** a model trying the commands as a user would

**Showed:** `backup s3://bucket/x` reported success, and wrote a local folder `s3:`.

**Cause:** A URL is a valid relative path.

**Fix:** Every option that means a file or a folder refuses a value whose first part ends in a colon, or that begins with `user@host:` (`tools/cli/paths.cc`). The first fix knew only `scheme://`, and so missed scp's forms and `s3:/bucket/x`, which is what Python's `Path` makes of the URL. rclone's `remote:bucket` stays a local name, since it cannot be told from `backup-04:00`. Such a folder can still be named as `./s3://bucket/x`.

**Test:** `tests/api/test_paths.py`
