# A secret key in the archive's url was printed

- **Found by:** a tester (a model), as G20 (`key-in-archive-url-is-printed`).
- **How it showed:** The refusal of `s3://KEY:SECRET@bucket` quoted it.
- **Cause:** The message had the whole url.
- **Fix:** It quotes none of it.
- **Test:** tests/system/test_exact_output.py.
- **Cost:** None.
