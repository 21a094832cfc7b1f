# In Chile the clocks went forward at midnight on 6 September 2020, and back on 5 April.
export TZ=America/Santiago
mkdir src
for at in 2020-04-04T23:30:00-04:00 2020-09-05T23:30:00-04:00 2020-09-06T12:00:00-03:00 2020-09-06T23:30:00-03:00 2020-09-07T00:00:00-03:00; do
	echo $at >src/made
	backup --time $at src
done
same "$(dump 2020-04-04 "$here/src/made")" 2020-04-04T23:30:00-04:00
same "$(dump 2020-09-05 "$here/src/made")" 2020-09-05T23:30:00-04:00
same "$(dump 2020-09-06 "$here/src/made")" 2020-09-06T23:30:00-03:00

# Of a date and --before, the earlier counts.
same "$(dump 2020-09-06 "$here/src/made" --before "2020-09-06 13:00")" 2020-09-06T12:00:00-03:00
same "$(dump 2020-09-05 "$here/src/made" --before "2020-09-06 13:00")" 2020-09-05T23:30:00-04:00
