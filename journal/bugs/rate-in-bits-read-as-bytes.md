# A rate in bits was read as bytes

- **Found by:** a tester (a model), as P30 (`rate-in-bits-read-as-bytes`).
- **How it showed:** `10gb/s` and `1Gb` were taken for bytes, while `10Gb/s` was refused.
- **Cause:** The check knew only one spelling.
- **Fix:** Any unit that ends in a small b is refused.
- **Test:** `Units.Rates`.
- **Cost:** `100mb/s` must be written `100MB/s`.
