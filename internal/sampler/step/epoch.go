package step

// IsValidHeight reports whether height is below the next epoch. Header.Verify checks the lower bound.
func (e *Environment) IsValidHeight(height uint64) bool {
	return e.EndHeight == 0 || height < e.EndHeight
}
