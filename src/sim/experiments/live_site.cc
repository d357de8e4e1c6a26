#include "sim/cluster/heap.h"
#include "sim/experiments/comparison.h"
#include "sim/experiments/job_site.h"
#include "sim/world/lockstep.h"

namespace pagelend::sim {
namespace {

/// Opens one set at a time, and can hide from the owner that it is a job's.
class Opener final : public SetOpener, Backing {
 public:
  Opener(SetOpener& owner, bool takes_turns) : owner_(owner), takes_turns_(takes_turns) {}

  std::unique_ptr<PrivateSet> open(Backing& backing) override {
    backing_ = &backing;
    return owner_.open(*this);
  }

 private:
  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override {
    backing_->read(std::move(pages), std::move(precedence), std::move(done));
  }
  bool belongs_to_job() const override { return takes_turns_; }

  SetOpener& owner_;
  bool takes_turns_;
  Backing* backing_ = nullptr;
};

class LiveSite final : public JobSite {
 public:
  LiveSite(const QueueOptions& options, const Plan& plan, bool jobs_take_turns)
      : options_(options),
        plan_(plan),
        jobs_take_turns_(jobs_take_turns),
        world_(options.seed, kPageBytesInExperiment, options.threads),
        members_(options.nodes) {
    for (NodeIndex node = 0; node < options.nodes; ++node) boot(node);
    world_.run_for(4 * options.epoch);
  }

  void start(NodeIndex node, size_t job) override {
    Member& member = *members_[node];
    const Behaviour& behaviour = plan_.jobs[job];
    member.job.emplace(
        member.node,
        std::make_unique<Heap>(member.node, behaviour.pattern.pages, member.opener, true),
        behaviour);
  }

  void change(NodeIndex node, const Behaviour& behaviour) override {
    members_[node]->job->change(behaviour);
  }

  uint64_t uses(NodeIndex node) override {
    const Member& member = checked(node);
    return member.job ? member.job->uses() : 0;
  }

  void run_for(Duration duration) override { world_.run_for(duration); }

  std::optional<uint64_t> reap(NodeIndex node) override {
    Member& member = checked(node);
    if (!member.job->finished()) return std::nullopt;
    const uint64_t disk_faults = member.job->region().counters().disk;
    member.job.reset();
    return disk_faults;
  }

  void crash(NodeIndex lender) override {
    members_[lender]->node.host.cut_off();
    members_[lender].reset();
    boot(lender);
  }

 private:
  struct Member {
    Member(World& world, NodeIndex index, const NodeOptions& options, bool takes_turns)
        : verdict(world),
          node(world, verdict, index, options),
          opener(node.cache.owner, takes_turns) {}

    Verdict verdict;
    Node node;
    Opener opener;
    std::optional<Job> job;
  };

  Member& checked(NodeIndex node) {
    Member& member = *members_[node];
    if (!member.verdict.failure().empty()) throw std::runtime_error(member.verdict.failure());
    return member;
  }

  void boot(NodeIndex node) {
    const NodeOptions options{
        .pages = node < plan_.workers ? options_.node_pages : plan_.lender_pages,
        .epochs = {.seeds = seeds_for(options_.nodes), .epoch = options_.epoch},
        .audit = CheapCipher::Audit::none};
    members_[node] =
        std::make_unique<Member>(world_.world_of(node), node, options, jobs_take_turns_);
  }

  const QueueOptions& options_;
  const Plan& plan_;
  bool jobs_take_turns_;
  Lockstep world_;
  std::vector<std::unique_ptr<Member>> members_;
};

}  // namespace

std::unique_ptr<JobSite> live_site(const QueueOptions& options, const JobSite::Plan& plan,
                                   bool jobs_take_turns) {
  return std::make_unique<LiveSite>(options, plan, jobs_take_turns);
}

}  // namespace pagelend::sim
