"""What each release stored, and the scripts that had it do so."""
