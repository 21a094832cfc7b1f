# Needs: python3
# A date that zip can't hold becomes the nearest that it can.
mkdir src
touch -d 1970-06-01 src/a
touch -d 1969-06-01 src/b
touch -d 1999-06-01 src/c
backup src
exits 0 "/b: zip can't hold" dump "latest:$here/src" --archive zip --target out.zip
same "$(python3 -c 'import zipfile; print(*(i.date_time[0] for i in zipfile.ZipFile("out.zip").infolist()))')" "1980 1980 1999"
