"""Tests of the status page and the HTML report in a real browser."""
