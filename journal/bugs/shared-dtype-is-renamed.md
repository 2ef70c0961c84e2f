# Renaming a result's fields changed later reads

- **Found by:** a tester (a model), as `renamed-fields-change-later-reads`.
- **How it showed:** z's values came as x, in any version.
- **Cause:** One cached `dtype` went to all callers, and NumPy renames in place.
- **Fix:** Neither direction is cached, and a `Block` makes its dtype anew.
- **Test:** `test_renaming_the_fields_of_a_result_changes_no_other`.
