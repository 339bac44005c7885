# Valid photos were refused as damaged

Status: fixed. A reviewer (a model) found the first row. The others came from reading the parsers for the same kind of guess.
The test files are synthetic or edited fixtures; none is from a camera.

| File | The guess | Now |
|---|---|---|
| HEIF with a JPEG thumbnail, as Sony cameras write | No camera has `jpeg` items | The item is stripped like a JPEG file, and padded with zeros, so that no offset changes. |
| HEIF with another major brand, such as `jpeg` | The major brand names the format | The compatible brands count too. |
| HEIF or MP4 with padding or a vendor's trailer | Boxes fill the file | The trailer is removed. A media box that is cut short is still refused. |
| JPEG with zeros between segments | A marker follows each segment | The zeros are removed. |

libjpeg skips any bytes between segments. Only zeros are skipped here, because after a wrong length the next marker can be inside Exif data,
and an unknown segment is copied.
