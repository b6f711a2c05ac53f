# paged_queries_keep_old_findings

Found by a model that tested 0.8.0. Fifteen open queries of 20 rows took a node with 4,000 running scans to 256 MB of 250.

- **Cause.** A kept result held its view for the sake of the staleness, and a view holds all findings and patterns of its moment. A slow download of a factor did the same.
- **Fix.** Both keep `View::without_findings()`. Taking the findings only on first use would have needed no such call, but a list could then lose its version's findings between two steps of one request.
- **Test.** `QueryPages.KeepNeitherTheFindingsNorThePatternsOfTheirMoment`. A test of the resident size was tried first, and could not tell: over twelve surveys the events alone added 31 MB, against 42 with the bug.
