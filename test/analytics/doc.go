// Package analytics reads exported tables with pyarrow and DuckDB. Its tests need the build tag analytics; see `make test-analytics`.
package analytics
