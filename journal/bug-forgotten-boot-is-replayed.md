# Forgotten boot is replayed

Found by reading the manual and journal of 0.4.0 against its promises.

**KS16, open.** Messages can be replayed once their boot has been silent while 16,384 others spoke. The window is forgotten. It is said to cost only speed. It has no test yet.
