// These tests have no node that could end them. tests/system/ahead/test_runners.py trips the real
// one.

#include "agent/scouts/tripwire.h"

namespace pagelend::agent {

bool lay_tripwire(Range /*range*/) { return true; }
void lift_tripwire(Range /*range*/) {}

}  // namespace pagelend::agent
