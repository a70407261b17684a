# Frames of 8 bytes got `stream` killed in 64 MiB

- **Found by:** a model acting as a tester.
- **How it showed:** The kernel killed `stream --frame-size 8` within 0.3 s.
- **Cause:** A part had up to 65,536 frames, whose acknowledgments took over 20 MiB at once, outside of the window.
- **Fix:** A writer packs at most 8,192.
- **Test:** `TestAcknowledgmentsOfTinyFramesComeInBoundedBatches`. The tester's script exits with 0.
- **Cost:** Frames below 128 bytes need up to eight times as many parts.
