"""Real node processes at the sizes of a site: many nodes, or nodes with much memory."""

from argparse import ArgumentParser, Namespace

from . import crowd, full_size, neighbour

EXPERIMENTS = {"crowd": crowd.main, "full-size": full_size.main, "neighbour": neighbour.main}


def add_options(parser: ArgumentParser) -> None:
    parser.add_argument("experiment", choices=EXPERIMENTS)
    parser.add_argument("--nodes", type=int, nargs="+", default=[50, 800], help="for crowd")
    parser.add_argument(
        "--same-load",
        action="store_true",
        help="for crowd: runs as many of a smaller cluster at once as make up the largest",
    )
    parser.add_argument("--rate", type=int, default=500, help="for crowd: fetches a second a job")
    parser.add_argument("--seconds", type=int, default=20, help="for crowd: before the deaths")
    parser.add_argument("--after", type=int, default=60, help="for crowd: seconds; 0 for no deaths")
    parser.add_argument(
        "--churn", type=int, help="for crowd: so many lenders die and join in a minute in between"
    )
    parser.add_argument("--plot", default="crowd.png", help="for crowd: the file to draw")
    parser.add_argument("--mib", type=int, nargs="+", default=[1024, 8192], help="of a node")
    parser.add_argument("--threads", type=int, default=32, help="for full-size: of the job")
    parser.add_argument("--times", type=float, default=1.4, help="for full-size: job over node")


def main(options: Namespace) -> None:
    EXPERIMENTS[options.experiment](options)
