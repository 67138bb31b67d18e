"""Keeps PostgreSQL tables of orders, fills and positions. See docs/firm-history.md."""
