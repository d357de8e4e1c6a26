#pragma once
#include <cstdlib>
#define KNOB(name, usual) ([] { static const double v = getenv("K_" #name) ? atof(getenv("K_" #name)) : (usual); return v; }())
