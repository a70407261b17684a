# Final checks
