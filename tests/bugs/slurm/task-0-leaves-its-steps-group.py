"""In a step of several tasks on a node, task 0 is not in the process group of the others.

Without pagelend all tasks are in the group that task 0 leads. With it, a `kill -USR1 0` of task
0 reaches no other task. So `trap 'kill 0' EXIT` there ends none of them.

The process group should be as without pagelend.
"""
import re

from kit import CONTROL, Verdict, main
from slurm_kit import Site

TASK = """trap 'echo signalled $SLURM_PROCID' USR1
echo group $(ps -o pgid= $$)
touch ready$SLURM_PROCID
if [ $SLURM_PROCID = 0 ]; then
  until [ -e ready1 -a -e ready2 ]; do sleep 0.1; done
  kill -USR1 0
  touch sent
fi
until [ -e sent ]; do sleep 0.1; done
sleep 1
"""


def case() -> Verdict:
    with Site(nodes=1) as site:
        (site.home / "task.sh").write_text(TASK)
        result = site.call(
            f"srun -p {'plain' if CONTROL else 'paged'} -N1 -n3 --mem=200M bash task.sh"
        )
        groups = re.findall(r"group (\d+)", result.output)
        if len(groups) != 3:
            raise RuntimeError(str(result))
        reached = sorted(re.findall(r"signalled (\d)", result.output))
        return (
            reached == ["0", "1", "2"],
            f"the groups are {groups}, and task 0's signal to its own reached the tasks {reached}",
        )


main(case)
