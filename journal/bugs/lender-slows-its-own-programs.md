# Lender slows its own programs

Found by reading the manual and journal of 0.4.0 against its promises.

**KP63, open.** A full lender slows a program that takes huge pages by 16%, or 76% with its daemon stopped. On 6.12, taking 502 MB once took 124 s against 3. Untraced. It has no test yet: it takes all of a machine's memory, and the emulated guest's times are too unsteady for 16%. See [own-demand](../decisions/own-demand.md).

**KP64, open.** A lender's own job loses up to 15% of its speed, and a new one 40 ms. Only the intake slows the filling of a busy lender. It has no test yet: on a shared machine, 15% is less than the noise.
