#include "agent/evicting/protections.h"

#include "agent/base/proc_file.h"

namespace pagelend::agent {

void look_up_protections(std::span<Victim> victims) {
  for (Victim& victim : victims) victim.protection = PROT_NONE;
  for_each_mapping([&](const OwnMapping& mapping) {
    for (; !victims.empty() && victims.front().address < mapping.range.end;
         victims = victims.subspan(1)) {
      Victim& victim = victims.front();
      if (victim.fate == Victim::Fate::unmatched && mapping.range.contains(victim.address)) {
        victim.protection = static_cast<uint8_t>(mapping.protection);
      }
    }
    return !victims.empty();
  });
}

}  // namespace pagelend::agent
