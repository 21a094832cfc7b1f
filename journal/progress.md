# Tonight's progress
