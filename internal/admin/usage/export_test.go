package usage

const QuotaTopic = quotaTopic
