# The speed of an import of undated text ids
