"""A fragmented Motion JPEG video is sent with the GPS directory of its frames. `--control` sends
the same frame without fragments.
"""

import base64
import zlib

from support.client import Environment, require
from support.clients import Violation, run_scenario, transfer_file

MARKER = b"GPS datum marker"
# One frame of 8 x 8 pixels from FFmpeg's `mov` muxer, in zlib and Base64. The first file has
# `-movflags frag_keyframe+empty_moov`. MARKER is the GPSMapDatum beside the coordinates.
FRAGMENTED_VIDEO = """
eNqVU89PE0EUftOldGu3sYtrLE2BBWtArU0pDUqi0QSpSMSQGIkxXFama2s7FHenK3rx6sGjd28Gr/4FHPDo2V8XvflfrG+m
W9guBsPszrz3vs773szbrwBg2Pzl9nNumgAxCOw71ul4ANBmXoPCwFD+SEPkezjI4K5ofAuOHTFM+Modq4X+Bm/Jmsox7Cer
qwYTiMto00LHZDR6r4pcX/vSXGnQtiMc1mg7XpPWwzu1dQQ6y9YWbddxExlnzS0bccNjkjR8hGKfiCJR12mbYaLUbYtbBzxQ
oD2ePHXqdug6WpAn/E8uf9JGa7vcpaE968+260/DLajVVtdkX8VU8VlGd/m/7eyPrC8akXE5d0Moxu5mKDYwfhXJxD2bnVA8
w7z6jmg5d6Tt14+eYbJLufg0ox/dFw6kH+7fszx7fq40O1+aLZfxh23UpGhLhtmN8NUfoW4EXuA9fOGQPLbbawH5THqIwW3K
I5Wz3OluoY0HeTuxHvUXRi3uf/N/QWaldrcGREoeF/83fFjaaWLN1VW4JLVF3lyAoSA/J9Pj6Mvu3+/pOx4oegNXiS8JfOgA
5zAicR3n2+Bk5wLGcmALgX0c2GwYv7P2wMQDd5nJLKclBOX/hEVQh4cTw3E1kUgkk+opzUhrqZQ2OnLmtDGWmxgfy+XzZqE0
bU4Vz+fzM1cvFsuz1Wp1YnrhxrXK9dJctSJISDKZ1FJaNp3OVibzk5UTD38PdKFBVSFTENOJohN/H84CiYpARdjIHJGnQMk/
Uf0o+gM0BXuvKzrchPd7Cf87oovMdoS6LnO0ZPBfEKGI7RJZC3Xm9IW8+BcNc516
"""
PLAIN_VIDEO = """
eNqVU8Fu00AQnbXbxCGOqFsj0silTglqQCFK0iiABKISNAREUCVED4iL6TokxG6KvUmBC1ck+AduCP6ih3JB4l7gAjf+wsza
buIkBcFYuzP7duft7hsvAKgt9mL3GdN1AAECD9Jeh5oA5ItNDeYdej9g7k79dh0IQRA/8H7C+43nnRZAswkXeAaQ1+dgBvg8
QAa4zWIsoBfu8ZGAYwAR2yPsfXyD4zNDnMG8jyvY3kJgp0PGUuhzoX8Y+nQUv7V5X8cD923dNpyu6eA5v8MNkGKxeGxWisfj
iYR0QlZTcjIpL84vnFSXMstnljKapueKq/pK4aym5S+dL5TK1Wp1efXKtcuVq8W1aoWTkEQiISfldCqVrmS1bOW/zdsHRUKZ
JJGsgKAQUSHeAZzyJR0zCWF1bhIFjpJjUWUa/QayiNorogLX4d1+3PuKan+we70Bzlr2oE3HE8Rf2OWBBFoObZJ4YrwOfzUs
pbDAHKPLS866/p7iMWz5qcx/2VcKG5bepMxFr5mWyyIZ+VEueWPTjoGBbtPJu1f8o77y/MHFNrUcHthtyxn4j2Bk8hYCvYax
Qy3+b5Ga3dnBFwDqwPZJo8csHBFRJOo7lh4lSt40mDHkgRwNeDTqmK3IBeQwj8efXfbYQt9ymUsja7ae7ppPojLV681NCJ4X
F0iCBoaNPwg7bWmPC5F2mS/pUQ4JGEHD3bfH8WFTce5lOPVphG33Iuv5K832KeOlWPzo7jmQenBw1xi0amvFcq1YLpV+A7nz
jDk=
"""


def run_test(environment: Environment, is_control: bool) -> Violation:
    content = zlib.decompress(base64.b64decode(PLAIN_VIDEO if is_control else FRAGMENTED_VIDEO))
    require(MARKER in content, "the input has no GPS directory")
    received = transfer_file(environment, "video.mov", content)
    if received is None or MARKER not in received:
        return None
    return "a refusal, or a video without its position", "the recipient has the GPS directory"


run_scenario(run_test)
