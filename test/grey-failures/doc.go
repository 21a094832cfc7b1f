// Package greyfailures tests sites of real processes in which one node half works. The script beside it measures them.
package greyfailures
