package retention

var ThinCommand = thinCommand
