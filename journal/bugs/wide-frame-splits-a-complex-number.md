# Sound reals could not be read as complex numbers

- **Found by:** a tester (a model), as `wide-frame-splits-a-complex-number`.
- **How it showed:** `Corrupt`, only with the modelled codec.
- **Cause:** The read went by the narrow frames' size, but a wide one may hold an odd count.
- **Fix:** Such a read always goes by bytes.
- **Test:** `AWideFrameOfRealsMayEndInsideAComplexNumber`.
