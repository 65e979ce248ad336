from icestake.cli import main

main()
