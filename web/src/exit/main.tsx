import { mount } from "../ui/page";

mount("exit", <h1>Get my money out</h1>);
